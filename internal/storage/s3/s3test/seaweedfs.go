package s3test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/terntables/tern/internal/base/testkit"
)

// StartSeaweedFS is Start for the program that TERN_SEAWEEDFS names. It skips the test if there is none.
// The test's name must have SeaweedFS in it, since .ci/run sets the variable by that.
func StartSeaweedFS(t testing.TB) *Server {
	t.Helper()
	program := os.Getenv("TERN_SEAWEEDFS")
	if _, err := os.Stat(program); err != nil {
		t.Skip("TERN_SEAWEEDFS does not name SeaweedFS's weed, which 'bash .ci/tasks fetch_seaweedfs' installs if the machine has micromamba")
	}
	home := t.TempDir()
	keys := fmt.Sprintf(`{"identities":[{"name":"tern","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin"]}]}`, keyID, Secret)
	testkit.Check(t, os.WriteFile(filepath.Join(home, "keys.json"), []byte(keys), 0o600))
	argv := append([]string{program}, strings.Fields(`server -dir=. -s3 -s3.config=keys.json -master.telemetry=false -master.peers=none
		-master.volumeSizeLimitMB=1024 -volume.max=32 -volume.minFreeSpace=0 -s3.port.iceberg=0 -filer.localSocket=filer.sock -s3.localSocket=s3.sock`)...)
	nextAddr, addr := testkit.Addrs(t), ""
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port.grpc s3.port") {
		addr = nextAddr()
		port := addr[strings.LastIndexByte(addr, ':')+1:]
		argv = append(argv, "-"+flag+"="+port)
		if role, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC { // No flag moves these sockets.
			t.Cleanup(func() { _ = os.Remove("/tmp/seaweedfs-" + role + "-grpc-" + port + ".sock") })
		}
	}
	host, _, err := net.SplitHostPort(addr)
	testkit.Check(t, err)
	testkit.Check(t, launch(t, home, append(argv, "-ip="+host, "-ip.bind="+host)))
	testkit.Check(t, awaitListener("tcp", addr))

	s := standBefore(t, "tcp", addr)
	client, err := s.client()
	testkit.Check(t, err)
	for range 2 { // Once it has made its first volume, its master takes 15 s to warm up.
		testkit.Eventually(t, 2*time.Minute, "SeaweedFS stores an object", func() bool {
			_ = client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}) // If that fails, so does the write.
			_, err := client.PutObject(t.Context(), bucket, "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{})
			return err == nil && client.RemoveObject(t.Context(), bucket, "ready", minio.RemoveObjectOptions{}) == nil
		})
	}
	return s
}
