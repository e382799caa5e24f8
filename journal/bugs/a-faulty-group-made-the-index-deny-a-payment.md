# An index that started with a faulty group denied that group's payments

> Area: index.

**Found** by an independent test of the fix that lets a program start in spite of such a file. The group's token got `not_found` for a member's final payment, from a current index.

**Cause.** A group that had never been read was simply absent, so its token covered nobody, and the index hides others' payments as not found.

**Fix.** A token that names such a group gets `unavailable`, and so does any question about the group or the list of groups. A folder that has never been read counts alike.

**Cost.** That token's other groups and accounts wait too, until the file is mended.

**Test.** `TestAGroupThatIsUnknownSinceTheStartIsDeniedNothing`.
