"""Uses both of Google's Python clients with TLS and a token, as docs/operating/security.md says.

Arguments: the address of a gateway. The token may do anything to the table "mine".
"""

import os
import sys

from google.api_core import exceptions
from google.cloud import bigtable
from google.cloud.bigtable import data
from google.oauth2.credentials import Credentials

options = {"api_endpoint": sys.argv[1]}
credentials = Credentials(os.environ["TERN_TOKEN"])


def refused(error, call):
    try:
        call()
    except error:
        return
    raise AssertionError(f"no {error.__name__}")


classic = bigtable.Client("p", credentials, admin=True, client_options=options, admin_client_options=options).instance("i")
classic.table("mine").create(initial_split_keys=[b"m"], column_families={"f": None})
row = classic.table("mine").direct_row(b"a")
row.set_cell("f", b"q", b"classic")
assert row.commit().code == 0
assert [t.table_id for t in classic.list_tables()] == ["mine"]
refused(exceptions.PermissionDenied, classic.table("rows").delete)

with data.BigtableDataClient(project="p", credentials=credentials, client_options=options) as client:
    table = client.get_table("i", "mine")
    table.bulk_mutate_rows([data.RowMutationEntry(b"z", data.SetCell("f", b"q", b"data"))])
    assert [row.cells[0].value for row in table.read_rows(data.ReadRowsQuery())] == [b"classic", b"data"]
    refused(exceptions.PermissionDenied, lambda: client.get_table("i", "rows").read_row(b"a"))

with data.BigtableDataClient(project="p", credentials=Credentials("tern_wrong"), client_options=options) as client:
    refused(exceptions.Unauthenticated, lambda: client.get_table("i", "mine").read_row(b"a"))
print("all as it should be")
