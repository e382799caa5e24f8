ALTER TABLE lost ADD COLUMN details BYTES;

-- In flows, a label of over 500 bytes is replaced by its hash. Books that have one are counted again.
UPDATE books SET version = version + 1, counted_to = 0, recount_to = 0 WHERE EXISTS (SELECT 1 FROM flows WHERE length(source) > 500 OR length(target) > 500);
DELETE FROM flows WHERE (SELECT counted_to FROM books) = 0;
