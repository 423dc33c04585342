package e2e

import (
	"bytes"
	"crypto/tls"
	bytesof "encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/secure"
	"github.com/terntables/tern/internal/rpc/wire"
)

// bystand writes and reads until the function that it returns is called. Any error fails the test.
func (r *rig) bystand() (stop func()) {
	var stopping atomic.Bool
	done := make(chan error)
	go func() {
		table, err := r.client.Table(rigTable), error(nil)
		for want := int64(1); err == nil && !stopping.Load(); want++ {
			var got int64
			if got, err = table.Increment(r.ctx, []byte("bystander"), "f", nil, 1); err == nil && got != want {
				err = fmt.Errorf("counted to %d, not %d", got, want)
			}
			time.Sleep(5 * time.Millisecond)
		}
		done <- err
	}()
	return func() {
		if stopping.Store(true); !r.Failed() {
			r.must(<-done)
		}
	}
}

func TestAttacksByAClientGetErrorsAndHarmNobodyElse(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	defer r.bystand()()
	attacker, server := r.token("attacker", api.Grants{Admin: []string{"*"}}), r.node("server-1")
	pool := r.poolOf(attacker)

	// Frames that are too large, are longer than they say, or never end.
	sound := nativeCall("describe", wire.TableName{Name: rigTable})
	resized := func(size uint32) []byte {
		return slices.Concat(sound[:2], bytesof.LittleEndian.AppendUint32(nil, size), sound[6:])
	}
	for says, frame := range map[string][]byte{
		"over the limit": resized(1<<32 - 1), "damaged": resized(uint32(len(sound)) - 12), "": resized(rpc.MaxFrameBytes),
	} {
		conn, err := secure.Credentials(attacker).Over(rpc.TCP{}).Dial(r.ctx, server.Addr)
		r.must(err)
		_, err = conn.Write(frame)
		r.must(errors.Join(err, conn.(interface{ CloseWrite() error }).CloseWrite()))
		answer, _ := io.ReadAll(conn)
		contains(t, "the answer to a bad frame", string(answer), says)
		r.must(conn.Close())
	}

	// Blocks of a few bytes that swell beyond the limit, or beyond what they declare.
	table, err := wire.Describe.Call(r.ctx, pool, server.Addr, &wire.TableName{Name: rigTable})
	r.must(err)
	for _, effort := range []block.Effort{block.Fast, block.Small} {
		honest := blocktest.Block([]cell.Cell{{Row: []byte("bomb"), Family: []byte("f"), Value: make([]byte, 8<<20), Kind: cell.Put}}).Encode(nil, effort)
		_, sizeBytes := bytesof.Uvarint(honest[3:]) // It follows the version, the flags and the count.
		for _, size := range []uint64{100, block.MaxBytes, 1 << 40} {
			bomb := slices.Concat(honest[:3], bytesof.AppendUvarint(nil, size), honest[3+sizeBytes:len(honest)-4])
			bomb = bytesof.LittleEndian.AppendUint32(bomb, crc32.Checksum(bomb, crc32.MakeTable(crc32.Castagnoli)))
			if _, err := wire.Write.Call(r.ctx, pool, server.Addr, &wire.WriteRequest{Table: table.ID, Cells: bomb}); !errs.Is(err, errs.Invalid) {
				t.Errorf("a block of %d bytes that declares %d got %v", len(bomb), size, err)
			}
		}
	}
	_, err = pb.NewBigtableClient(r.gatewayOf(server, attacker)).MutateRow(r.ctx,
		&pb.MutateRowRequest{TableName: "projects/p/instances/i/tables/rows", RowKey: make([]byte, 32<<20)}, grpc.UseCompressor(gzip.Name))
	equal(t, "a compressed request", grpcstatus.Code(err), codes.Unimplemented)

	// No name that a client gives becomes a path, but none that looks like one is taken.
	for _, name := range []string{"..", "../../x", "/etc/passwd", "a/../b", "backup/b", "a\x00"} {
		for method, request := range map[string]any{
			string(wire.CreateTable): wire.CreateTableRequest{Name: name}, string(wire.CreateToken): api.Token{Name: name, Grants: api.Grants{Monitor: true}},
			string(wire.CreateBackup): wire.CreateBackupRequest{Name: name, Table: rigTable, Expires: time.Now().Add(time.Hour).UnixMicro()},
		} {
			if err := callOnce(r.ctx, pool, r.Seeds()[0], method, request); !errs.Is(err, errs.Invalid) {
				t.Errorf("%s of %q got %v", method, name, err)
			}
		}
	}
	for request, says := range map[string]string{
		"GET /../../../../etc/passwd": " 307 ", "GET /assets/..%2f..%2f..%2f..%2fetc/passwd": " 40", "GET /%2e%2e/admin.token": " 40",
		"GET /" + strings.Repeat("x", 24<<10): " 431 ",
	} {
		conn, err := tls.Dial("tcp", r.node("master-1").HTTP, attacker.TLS)
		r.must(err)
		_, _ = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: x\r\nConnection: close\r\nAuthorization: Bearer %s\r\n\r\n", request, attacker.Token)
		answer, _ := io.ReadAll(conn)
		line, _, _ := bytes.Cut(answer, []byte("\n"))
		contains(t, fmt.Sprintf("the answer to %.60s", request), string(line), says)
		_ = conn.Close()
	}
}

func TestAttacksByFloodsOfStrangersKeepNobodyOut(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	defer r.bystand()()
	newcomer, server, master := r.token("newcomer", api.Grants{Admin: []string{"*"}}), r.node("server-1"), r.node("master-1")
	for _, flood := range []struct {
		local.Node
		flag        string
		sent, holds int // The latter is by docs/using/limits.md.
	}{
		{server, "--listen", 8600, 8192}, {server, "--bigtable", 4500, 4096}, {master, "--http", 1000, 512},
		{r.node("store-1"), "--listen", 500, 8192}, {master, "--etcd-listen", 500, 500}, {master, "--peer-listen", 500, 500},
	} {
		end := r.flood(sockets(flood.Node)[flood.flag], flood.sent)
		r.must(r.connectAs(newcomer).Table(rigTable).Apply(r.ctx, []byte("k"), api.Put("f", nil, 1, nil)))
		_, err := pb.NewBigtableClient(r.gatewayOf(server, newcomer)).PingAndWarm(r.ctx, &pb.PingAndWarmRequest{Name: "projects/p/instances/i"}, grpc.WaitForReady(true))
		r.must(err)
		eventually(t, "the master answers", func() bool { return r.Healthy(r.ctx, master) == nil })
		if open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", flood.PID)); err == nil && len(open) > flood.holds+200 {
			t.Errorf("flooded at %s, %s has %d files open", flood.flag, flood.Name, len(open))
		}
		if flood.flag == "--etcd-listen" {
			r.must(r.Restart(r.ctx, "store-2"))
		}
		end()
	}
	if log := r.logOf("master-1") + r.logOf("server-1"); strings.Count(log, "\n") > 200 {
		t.Errorf("the strangers have filled the logs:\n%.1000s", log[len(log)/2:])
	}
}

// flood opens connections that say nothing, or stop within their first message.
func (r *rig) flood(addr string, n int) (end func()) {
	conns := make([]*net.TCPConn, n)
	for i := range conns {
		conn, err := new(net.Dialer).DialContext(r.ctx, "tcp", addr)
		r.must(err)
		if conns[i] = conn.(*net.TCPConn); i%2 == 0 {
			_, _ = conn.Write([]byte("\x16\x03\x01\x3f\xff\x01"))
		}
	}
	return func() {
		for _, conn := range conns {
			_, _ = conn.SetLinger(0), conn.Close()
		}
	}
}
