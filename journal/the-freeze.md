# The freeze

After `run()`, no call may leave a change in the program's memory. [The manual](../docs/variables.md) has the rule.
