package wire

import (
	"encoding"
	"reflect"
	"testing"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
)

type packed interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

// FuzzPackedLists requires that whatever can be unpacked survives being packed again.
func FuzzPackedLists(f *testing.F) {
	lists := []packed{
		&Shares{{late.ShareValidity{BootID: 1 << 63, AssignmentEpoch: 2, Name: late.Name{ID: 3, Until: -4}, Gateway: 5, Wanted: 6}, 7, true}, {Entries: 1}},
		&LogMarks{{}, {Writer: 1, Position: 300}},
		&Hints{
			{Range: keys.Range{End: []byte("a")}, Epoch: 1, Owner: Owner{Addr: "s"}},
			{Range: keys.Range{Start: []byte("a"), End: []byte("b")}},
			{Range: keys.Range{Start: []byte("b")}, Epoch: 200, Owner: Owner{Addr: "s"}},
		},
	}
	empty := func(like packed) packed { return reflect.New(reflect.TypeOf(like).Elem()).Interface().(packed) }
	repack := func(t testing.TB, list packed) []byte {
		b, _ := list.MarshalBinary()
		if again := empty(list); again.UnmarshalBinary(b) != nil || len(b) > 0 && !reflect.DeepEqual(again, list) {
			t.Fatalf("%v became %v", list, again)
		}
		return b
	}
	for _, list := range lists {
		b := repack(f, list)
		if f.Add(b); empty(list).UnmarshalBinary(b[:len(b)-1]) == nil {
			f.Errorf("%v was taken without its last byte", list)
		}
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, like := range lists {
			if list := empty(like); list.UnmarshalBinary(b) == nil {
				repack(t, list)
			}
		}
	})
}
