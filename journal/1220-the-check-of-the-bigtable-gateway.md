# The check of the Bigtable gateway

## Problem

The fixes of B650, B651 and B475 had been tried only by their author. A second person tried to break them on real processes with stock clients, and read the changed tests.
