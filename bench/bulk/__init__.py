"""How fast tiles move and what saves cost, with real compute, each against its limit."""
