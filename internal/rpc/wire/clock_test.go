package wire

import (
	"testing"

	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
)

func TestClocksAreReadAcrossVersions(t *testing.T) {
	var old int64
	var fromOld, fromNew ClockReading
	whole := ClockReading{Wall: 7, Boot: "b"}
	testkit.Check(t, codec.Unmarshal(codec.Marshal(&ReadClockRequest{Boot: true}), new(rpc.None)))
	testkit.Check(t, codec.Unmarshal(codec.Marshal(&ClockReading{Wall: 7}), &old))
	testkit.Check(t, codec.Unmarshal(codec.Marshal(int64(7)), &fromOld))
	testkit.Check(t, codec.Unmarshal(codec.Marshal(&whole), &fromNew))
	if old != 7 || fromOld != (ClockReading{Wall: 7}) || fromNew != whole {
		t.Errorf("the readings are %v, %+v and %+v", old, fromOld, fromNew)
	}
}
