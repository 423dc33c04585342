package discovery

import (
	"bytes"
	"strconv"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

func TestTheDirectoryHidesOtherTablesKeysAndStillShowsTheWay(t *testing.T) {
	key := func(table ids.Table, row string) []byte { return wire.CatalogKey(table, []byte(row)) }
	cuts := [][]byte{nil, key(2, "m"), key(3, "secret-1"), key(3, "secret-2"), key(4, "m"), key(5, "secret-3"), nil}
	var roots []wire.Location
	for i := range len(cuts) - 1 {
		roots = append(roots, wire.Location{Range: keys.Range{Start: cuts[i], End: cuts[i+1]}, Owner: wire.Owner{Addr: strconv.Itoa(i)}})
	}
	veiled := veil(roots, func(table ids.Table) bool { return table%2 == 0 })
	if bytes.Contains(codec.Marshal(veiled), []byte("secret")) {
		t.Errorf("a key shows in %v", veiled)
	}
	for table := ids.Table(2); table <= 6; table += 2 {
		for _, at := range []locate.Place{
			{Key: key(table, "")}, {Key: key(table, "m")}, {Key: key(table, "m"), Before: true}, {Key: key(table+1, ""), Before: true},
		} {
			if got, want := locate.CatalogOwner(&wire.Directory{Catalog: veiled}, at), locate.CatalogOwner(&wire.Directory{Catalog: roots}, at); got != want {
				t.Errorf("%v leads to %q, not %q", at, got, want)
			}
		}
	}
}
