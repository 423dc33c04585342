package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/model/keys"
)

func TestPiecesDecodeToTheChunk(t *testing.T) {
	var parts []Part
	for _, n := range []int{0, 1, 23, 24, 255, 256, 70_000} {
		parts = append(parts, Part{Block: bytes.Repeat([]byte{byte(n)}, n), From: n, To: 2 * n})
	}
	for _, chunk := range []Chunk{
		{},
		{Parts: parts},
		{Parts: slices.Repeat(parts, 9), Last: true, Rest: &keys.Range{Start: []byte("k")}, Stats: ReadStats{Files: 3}},
	} {
		var got Chunk
		if err := codec.Unmarshal(slices.Concat(chunk.Pieces()...), &got); err != nil {
			t.Fatal(err)
		}
		if !bytes.Equal(codec.Marshal(got), codec.Marshal(chunk)) {
			t.Errorf("a chunk of %d parts came back changed", len(chunk.Parts))
		}
	}
}
