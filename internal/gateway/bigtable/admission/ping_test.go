package admission

import (
	"bytes"
	"encoding/binary"
	"testing"

	"golang.org/x/net/http2"

	"github.com/terntables/tern/internal/base/testkit"
)

func TestFramesAreFollowedHoweverTheyAreCut(t *testing.T) {
	var stream bytes.Buffer
	framer, gaps := http2.NewFramer(&stream, nil), map[int]bool{}
	ping := func(ack bool, number uint64) error {
		return framer.WritePing(ack, [pingBytes]byte(binary.BigEndian.AppendUint64(nil, pingMark<<32|number)))
	}
	wrote := func(err error) { testkit.Check(t, err); gaps[stream.Len()] = true }
	wrote(framer.WriteSettingsAck())
	wrote(ping(true, 7))
	answered := stream.Len()
	wrote(ping(false, 8))
	wrote(framer.WritePing(true, [pingBytes]byte{1}))
	testkit.Check(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("ab")}))
	testkit.Check(t, framer.WriteContinuation(1, false, nil))
	wrote(framer.WriteContinuation(1, true, []byte("c")))
	wrote(framer.WriteData(1, true, bytes.Clone(stream.Bytes())))

	for size := 1; size <= stream.Len(); size++ {
		var f frames
		for from := 0; from < stream.Len(); from += size {
			to := min(from+size, stream.Len())
			f.follow(stream.Bytes()[from:to])
			if want := map[bool]uint32{true: 7}[to >= answered]; f.between() != gaps[to] || f.answer != want {
				t.Fatalf("after %d bytes in pieces of %d: %+v", to, size, f)
			}
		}
	}
}
