# A peer whose file had been updated could start nothing

Area: storage. Status: fixed.

**Found by** three testers (models), with real processes.

**How it showed.** After the program's file was replaced, End shift ended the peer with *No such file or directory*, and a handset that took a card never came back. By reading, no code could be scanned and no keyer restarted.

**Cause.** `current_exe` then gives `muster (deleted)`.

**Fix.** All start the program through `this_program`, which on Linux is `/proc/self/exe`. That is the running build, so a peer and its helpers always understand each other. Linux would list such a process as `exe`, so it names itself.

**Test.** `a_keyer_is_started_again_under_its_name_once_the_program_s_file_has_gone`, and *a shift begins and ends though the program's file has gone* in `web/tests/truth.test.js`.

**Cost.** End shift does not take up an update: that takes a restart, as the changelog says.
