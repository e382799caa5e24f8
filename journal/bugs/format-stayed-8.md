# The folder gained rows, and its format stayed 8

> Area: storage.

**Found by** a review of the changes since c6bd9ba: `operator/older-build-opens-a-newer-folder`.

**How it showed.** That build opened a later one's folder and wrote to it, though it knew neither the table `OtherSides` nor two rows of `Purpose`, and would leave those out of date.

**Cause.** The stored folders of the tests show only that old rows are still read. Nothing noticed new ones.

**Fix.** The format is 9, which c6bd9ba refuses untouched. A folder of format 8 is read as it is. Each format now has a list of its tables, special rows, the record's fields and what each decoder reads, and a test compares that with the source.

**Cost.** There is no way back to a build of format 8, but for an empty folder or an earlier copy.

**Test.** `TestTheLayoutChangesOnlyWithTheFormat` and `TestTheFoldersOfEarlierBuildsAreRead` in `internal/node/validator`.
