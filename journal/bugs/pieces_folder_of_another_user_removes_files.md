# Another user's folder of pieces had the owner's files removed

**Showed.** A link planted at `model.h5.pieces/model` had every file in its target removed.

**Cause.** The folder was used whoever had made it, and all else in it was removed.

**Fix.** Both levels are `OwnFolder`s, removal goes through the open folder, and only names of pieces are removed. Pieces get the
permissions of the output, where that is already there.

**Cost.** Newly refused: a folder of pieces that is another user's, a colleague's too.

**Test.** `tests/files/test_pieces.py`: `test_another_users_folder_for_the_pieces_is_refused`, `test_pieces_are_as_private_as_their_output`.

**Found by** the independent review of 7604032.
