package rowcodec

import (
	"runtime"
	"testing"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
)

// A request keeps its refusals until its caller has read them all.
func TestEntriesThatTheGatewayRefusesHoldLittle(t *testing.T) {
	request := new(bigtablepb.MutateRowsRequest)
	for range 60_000 {
		request.Entries = append(request.Entries, &bigtablepb.MutateRowsRequest_Entry{Mutations: []*bigtablepb.Mutation{{}}})
	}
	encoded, err := proto.Marshal(request)
	testkit.Check(t, err)
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	decoded := &Request{Batch: new(Batch)}
	testkit.Check(t, decoded.Decode(encoded, func() bool { return true }))
	runtime.GC()
	runtime.ReadMemStats(&after)
	if held := int64(after.HeapAlloc) - int64(before.HeapAlloc); held > 8*int64(len(encoded)) {
		t.Errorf("a request of %d KiB holds %d KiB", len(encoded)>>10, held>>10)
	}
	testkit.Equal(t, "the last entry's refusal", errs.KindOf(decoded.refusals[59_999]), errs.Invalid)
}
