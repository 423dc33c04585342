package block

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/terntables/tern/internal/model/cell"
)

// A huge column may be read where it lies. Its block must still never write to what it was given.
func TestHugeValuesSurviveAndTheirEncodingIsLeftAlone(t *testing.T) {
	value := make([]byte, hugeBytes)
	for _, c := range []struct{ noise, first int }{{hugeBytes / 4, hugeBytes}, {hugeBytes * 3 / 4, 1}, {hugeBytes, hugeBytes / 2}, {hugeBytes, hugeBytes}} {
		_, _ = rand.NewChaCha8([32]byte{}).Read(value[:c.noise])
		var in, out Block
		if in.Add(&cell.Cell{Row: []byte("a"), Value: value[:c.first]}); c.first < len(value) {
			in.Add(&cell.Cell{Row: []byte("b"), Value: value[c.first:]})
		}
		encoded := in.Encode(nil, Fast)
		if err := out.Decode(encoded); err != nil {
			t.Fatal(err)
		}
		for i := range in.Len() {
			if !bytes.Equal(out.Value(i), in.Value(i)) {
				t.Errorf("%+v: value %d has changed", c, i)
			}
		}
		out.Reset()
		out.Add(&cell.Cell{Row: []byte("c"), Value: []byte("another value")})
		if err := Verify(encoded); err != nil {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
