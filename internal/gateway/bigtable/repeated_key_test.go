package bigtable

import (
	"testing"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/terntables/tern/internal/base/testkit"
)

// B233.
func TestOnlyPythonsDataClientGetsAKeyWithinARow(t *testing.T) {
	t.Parallel()
	u := serveCluster(t)
	testkit.Check(t, u.create(t, "t").Apply(t.Context(), "a", set("f", "q", 0, string(make([]byte, 5<<20)))))
	conn := must(grpc.NewClient(u.conn.Target(), grpc.WithUserAgent("grpc-python/1.70.0"), grpc.WithTransportCredentials(insecure.NewCredentials())))(t)
	defer func() { _ = conn.Close() }()
	for library, key := range map[string]string{"gccl/2.35.0": "", "gccl/2.35.0-data": "a", "gccl/2.52.0-data-shim": "a"} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "x-goog-api-client", library)
		responses := must(drain(pb.NewBigtableClient(conn).ReadRows(ctx, &pb.ReadRowsRequest{TableName: fullName("t")})))(t)
		testkit.Equal(t, "the second response's key for "+library, string(responses[1].Chunks[0].RowKey), key)
	}
}
