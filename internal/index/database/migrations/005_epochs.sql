ALTER TABLE progress ADD COLUMN conflict_epoch BIGINT NOT NULL DEFAULT 0;
-- No restart has a later epoch than this, which stands for one that is not known.
ALTER TABLE progress ADD COLUMN epoch BIGINT NOT NULL DEFAULT 4095;
UPDATE progress SET conflict_epoch = 4095 WHERE conflict = 1;
