package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	bytesof "encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The ports come from the kernel and not from the flags, so a port that a library opens is attacked too.
func TestAWebPageGetsNothingFromAnyPortOfAnyNode(t *testing.T) {
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, local.Options{Secure: secure, Masters: 1, Servers: 1})
			defer r.bystand()()
			attacks := r.webAttacks()
			for _, n := range r.Nodes {
				found := r.listeningSockets(n.PID)
				if flagged := slices.Sorted(maps.Values(sockets(n))); !slices.Equal(found, flagged) {
					t.Errorf("%s listens at %v, and its flags name %v", n.Name, found, flagged)
				}
				for _, addr := range found {
					for _, attack := range attacks {
						r.mustRefuse(n.Name, "http", addr, attack)
						r.mustRefuse(n.Name, "https", addr, attack)
					}
				}
			}
			for _, n := range r.Nodes {
				r.must(r.Healthy(r.ctx, n))
			}
			for row, err := range r.client.Table(rigTable).Scan(r.ctx, api.All()) {
				r.must(err)
				equal(t, "a row", string(row.Key), "bystander")
			}
		})
	}
}

// listeningSockets returns the TCP addresses at which a process listens, in order.
func (r *rig) listeningSockets(pid int) (addrs []string) {
	const (
		localColumn, stateColumn, inodeColumn = 1, 3, 9
		listening                             = "0A"
	)
	files, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))
	r.must(err)
	open := map[string]bool{}
	for _, file := range files {
		target, _ := os.Readlink(file) // It may have been closed since.
		open[target] = true
	}
	for _, table := range []string{"tcp", "tcp6"} {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", pid, table)) // A machine may lack IPv6.
		for line := range strings.Lines(string(text)) {
			columns := strings.Fields(line)
			if columns[stateColumn] == listening && open["socket:["+columns[inodeColumn]+"]"] {
				addrs = append(addrs, r.procAddr(columns[localColumn]))
			}
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs) // The kernel can repeat a line while other sockets come and go.
}

// procAddr decodes an address of /proc/net/tcp, which prints each 32 bits of it as a native number.
func (r *rig) procAddr(text string) string {
	hexIP, hexPort, _ := strings.Cut(text, ":")
	words, err := hex.DecodeString(hexIP)
	r.must(err)
	port, err := strconv.ParseUint(hexPort, 16, 16)
	r.must(err)
	var raw []byte
	for word := range slices.Chunk(words, 4) {
		raw = bytesof.NativeEndian.AppendUint32(raw, bytesof.BigEndian.Uint32(word))
	}
	ip, _ := netip.AddrFromSlice(raw)
	return netip.AddrPortFrom(ip, uint16(port)).String()
}

// webAttack is a request that a script on a foreign site can make a browser send.
type webAttack struct {
	what         string
	method, path string
	rebound      bool              // The site has pointed its own name at the node, and so may read the answer.
	headers      map[string]string // Only those that every browser would send, or that the script sets.
	body         []byte
}

// raftPath is where a master takes the messages of Raft.
const raftPath = "/tern/8/raft"

func (r *rig) webAttacks() (attacks []webAttack) {
	const site = "http://evil.example"
	for _, path := range []string{
		"/", "/api/tables", "/metrics", "/pages", "/witness", // Tern's.
		"/members", "/version", "/health", "/debug/vars", raftPath + "/probing", "/downgrade/enabled", // etcd's.
	} {
		attacks = append(attacks,
			webAttack{"a read under a rebound name", "GET", path, true, nil, nil},
			webAttack{"a read from another site", "GET", path, false, map[string]string{
				"Origin": site, "Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "cors", "Sec-Fetch-Dest": "empty",
			}, nil},
			webAttack{"an image", "GET", path, false, map[string]string{
				"Sec-Fetch-Site": "cross-site", "Sec-Fetch-Mode": "no-cors", "Sec-Fetch-Dest": "image",
			}, nil},
			webAttack{"a preflight", "OPTIONS", path, false, map[string]string{"Origin": site, "Access-Control-Request-Method": "POST"}, nil},
			webAttack{"a WebSocket", "GET", path, false, map[string]string{
				"Origin": site, "Connection": "Upgrade", "Upgrade": "websocket", "Sec-WebSocket-Version": "13", "Sec-WebSocket-Key": "AAAAAAAAAAAAAAAAAAAAAA==",
			}, nil},
		)
	}
	sameOrigin, forged := r.forgeHeartbeat() // Under a rebound name a script may set these headers.
	sameOrigin["Origin"] = site
	write := setCell([]byte("forged"), nil)
	write.TableName = "projects/p/instances/i/tables/" + rigTable
	for _, post := range []struct {
		path string
		body []byte
	}{
		{"/v3/kv/deleterange", []byte(`{"key": "AA==", "range_end": "AA=="}`)},
		// A port that skipped what it does not understand would come to these calls.
		{"/", nativeCall(string(wire.DropRows), wire.DropRowsRequest{Name: rigTable})},
		{bigtablepb.Bigtable_MutateRow_FullMethodName, grpcCalls(bigtablepb.Bigtable_MutateRow_FullMethodName, write, 1, 1<<20)},
		{raftPath, forged},
	} {
		attacks = append(attacks,
			webAttack{"a form", "POST", post.path, false, map[string]string{"Origin": site, "Content-Type": "text/plain"}, post.body},
			webAttack{"a post under a rebound name", "POST", post.path, true, sameOrigin, post.body},
		)
	}
	return attacks
}

// forgeHeartbeat returns the headers and the body of a Raft heartbeat that commits entries which the master
// lacks. Raft panics at that. The attacker is granted etcd's IDs, since they follow from the default addresses.
func (r *rig) forgeHeartbeat() (headers map[string]string, body []byte) {
	var config *tls.Config
	if r.CA != "" {
		config = r.AsNode().TLS
	}
	addr := sockets(r.node("master-1"))["--peer-listen"]
	get := func(path string, into any) http.Header {
		response, err := certs.Get(r.ctx, config, addr, path)
		r.must(err)
		defer func() { _ = response.Body.Close() }()
		r.must(json.NewDecoder(response.Body).Decode(into))
		return response.Header
	}
	var members []struct{ ID uint64 }
	var version struct{ EtcdServer string }
	cluster := get("/members", &members).Get("X-Etcd-Cluster-ID")
	get("/version", &version)
	headers = map[string]string{"X-Etcd-Cluster-ID": cluster, "X-Server-Version": version.EtcdServer, "X-Min-Cluster-Version": "3.0.0"}

	// The forgery is good enough: from a node, the same message is accepted. Raft ignores it for its old term.
	request, err := http.NewRequestWithContext(r.ctx, http.MethodPost, certs.Scheme(config)+"://"+addr+raftPath, bytes.NewReader(heartbeat(members[0].ID, 1)))
	r.must(err)
	for name, value := range headers {
		request.Header.Set(name, value)
	}
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	r.must(err)
	r.must(response.Body.Close())
	if response.StatusCode != http.StatusNoContent {
		r.Fatalf("a node's heartbeat got %s", response.Status)
	}
	return headers, heartbeat(members[0].ID, 1000)
}

// heartbeat encodes a raftpb.Message.
func heartbeat(to, term uint64) (message []byte) {
	const (
		typeField, toField, fromField, termField, commitField = 1, 2, 3, 4, 8
		heartbeatType                                         = 8
	)
	for field, value := range map[protowire.Number]uint64{typeField: heartbeatType, toField: to, fromField: 1, termField: term, commitField: 1 << 40} {
		message = protowire.AppendTag(message, field, protowire.VarintType)
		message = protowire.AppendVarint(message, value)
	}
	return message
}

// mustRefuse fails the test unless a port hangs up on an attack or refuses it, and shares nothing with other sites.
func (r *rig) mustRefuse(node, scheme, addr string, attack webAttack) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, attack.method, scheme+"://"+addr+attack.path, bytes.NewReader(attack.body))
	r.must(err)
	for name, value := range attack.headers {
		request.Header.Set(name, value)
	}
	if attack.rebound {
		_, port, _ := net.SplitHostPort(addr)
		request.Host = "evil.example:" + port
	}
	// The browser's user has accepted the certificate in spite of the warning.
	browser := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true, DisableKeepAlives: true}
	response, err := browser.RoundTrip(request)
	if err != nil {
		r.must(ctx.Err())
		return
	}
	defer func() { _ = response.Body.Close() }()
	what := fmt.Sprintf("%s at %s://%s answered %s (%s %s)", node, scheme, addr, attack.what, attack.method, attack.path)
	if allowed := response.Header.Get("Access-Control-Allow-Origin"); allowed != "" {
		r.Errorf("%s with Access-Control-Allow-Origin: %s", what, allowed)
	}
	if response.StatusCode < http.StatusBadRequest {
		body, _ := io.ReadAll(io.LimitReader(response.Body, 60))
		r.Errorf("%s with %s: %q", what, response.Status, body)
	}
}
