# The 22 contradictions of 0.3.0

[The list of its promises](promised-at-0.3.0.md) ends with 22 pairs of statements that cannot both hold. Each was read against today's manual. Nothing was run for this.

| Pairs | Now |
|---|---|
| C7, C8 | The product was fixed. Data folders leave `--data`, and a container with data is killed only after a stated `drain`. |
| C16, C20, C21, C22 | A comment or the reference was out of date, and has been corrected. That a trial bars nothing is open as K43. |
| C6, C9, C10, C15, C17, C18 | The manual states the narrower fact. What falls short of the brief is open: F4 and X2, S16, M31 and M30. Metrics and a builder's webhook still have no TLS. |
| C12, C13 | Narrowed. Bounded records say when they are cut (M43), and empty controllers take no file before a token has been made (M23). |
| C1, C4 | Open as K24 and K25, where [two promises conflict](no-full-fix.md). |
| C5 | Open as M12, likewise. |
| C2 | Open: the [bugs of blame](a-bar-needs-a-witness.md). |
| C3, C19 | Open as S8, X7, M27 and K40: [what a thief keeps](what-a-thief-keeps.md). |
| C14 | [Narrowed](thirty-minutes.md), and open as M3. |
