# One word, one meaning

A word of `--unchecked` could name a file, a variable, an environment variable, a check or a waiver of `amend`, and [each took it for its own](bugs/one-word-waived-several-checks.md).

| Option | Why not |
|---|---|
| An option for each kind | Every stored job and script would have to change, for a clash that few have |
| A bare word is never a file | Files named `deck` or `log` are common, and `--unchecked log` was the manual's advice |
| **Ask the program** | Chosen. Only words that truly clash behave otherwise |

At `create` and `amend` the program says which words name its variables. Those are stored as `variable:NAME`, which no other check matches. If such a word also names an input, or several variables, it is refused with the spellings that tell them apart.
A refusal suggests a file's whole path, and the shortest word that means only that variable. A later, plainer word replaces a stored one, since `amend` cannot otherwise drop any.

Three clashes remain. A word in capitals keeps all its meanings, since `SEED = os.environ["SEED"]` is meant for the environment. The program is asked only at `run()`, so the first start of `main()` may still write a file of that name. And `amend` knows only static variables when it looks for a clash with its waivers.
