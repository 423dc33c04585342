package e2e

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"cloud.google.com/go/bigtable"
	"golang.org/x/oauth2"
	"google.golang.org/api/option"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	grpcstatus "google.golang.org/grpc/status"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/rpc/certs"
)

// sockets returns every address that a node listens on, by its flag.
func sockets(n local.Node) map[string]string {
	all := map[string]string{}
	for i, flag := range n.Argv {
		if slices.Contains([]string{"--listen", "--http", "--bigtable", "--etcd-listen", "--peer-listen"}, flag) {
			all[flag] = n.Argv[i+1]
		}
	}
	return all
}

func (r *rig) connectAs(c api.Credentials) *api.Client {
	client, err := c.Connect(r.ctx, r.Seeds()...)
	r.must(err)
	r.Cleanup(client.Close)
	return client
}

func TestNoNodeListensBeyondLoopbackByMistake(t *testing.T) {
	t.Parallel()
	const near, far = "127.0.0.1:0", "0.0.0.0:0"
	for role, flags := range map[string][]string{
		"master": {"--listen", "--http", "--etcd-listen", "--peer-listen"}, "server": {"--listen", "--http", "--bigtable"}, "store": {"--listen", "--http"},
	} {
		for _, exposed := range flags {
			args := []string{role, "--advertise", "127.0.0.1"}
			for _, flag := range flags {
				args = append(args, flag, map[bool]string{true: far, false: near}[flag == exposed])
			}
			tern(t, args...).fails(exposed, "--certs", "--insecure")
		}
	}
	dir := t.TempDir()
	tern(t, "certs", "--dir", dir, "db1,10.0.0.1").succeeds()
	tern(t, "certs", "--dir", dir, "../up").fails("bad host")
	folder := filepath.Join(dir, "db1")
	tern(t, "store", "--certs", folder, "--listen", far, "--advertise", "db2", "--http", near).fails("db2", "tern certs")
	tern(t, "store", "--certs", dir).fails(certs.NodeFile, "for this machine")
	// These get past their addresses, as far as the next thing that is wrong.
	for _, way := range []string{"--insecure", "--certs=" + folder} {
		tern(t, "store", way, "--listen", far, "--advertise", "10.0.0.1", "--http", far, "--dir", filepath.Join(dir, certs.AuthorityFile)).fails("not a directory")
	}
}

func TestTokensFromTheCommandLine(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	as := func(token string, args ...string) *process {
		return start(t, t.TempDir(), []string{"TERN_TOKEN=" + token}, append([]string{binary(t), "--masters", r.Seeds()[0], "--ca", r.CA}, args...)...)
	}
	admin := strings.TrimSpace(tern(t, "token", "create", "ops", "--admin", "*",
		"--masters", r.Seeds()[0], "--certs", filepath.Join(r.Dir, "certs", "localhost")).succeeds())
	ingest := strings.TrimSpace(as(admin, "token", "create", "ingest", "--write", "later").succeeds())
	as(admin, "token", "create", "ingest", "--monitor").fails("already")
	as(admin, "token", "create", "bad", "--read", "../x").fails("name")
	as("", "status").fails("no token", "TERN_TOKEN")
	tern(t, "status", "--masters", r.Seeds()[0]).fails("only TLS", "--ca")

	as(admin, "table", "create", "later", "f").succeeds()
	as(ingest, "put", "later", "k", "f:q=v").succeeds()
	as(ingest, "get", "later", "k").fails("right to read", `"later"`, `"ingest"`)
	as(ingest, "delete", "later", "k").succeeds() // It looks at the table's protection, which needs no right to read.
	as(admin, "get", "later", "k").fails()
	as(admin, "table", "alter", "later", "--protected").succeeds()
	as(ingest, "delete", "later", "k").fails("protected")
	if tables := as(ingest, "table", "list").succeeds(); strings.Contains(tables, rigTable) || !strings.Contains(tables, "later") {
		t.Errorf("a token for one table sees:\n%s", tables)
	}
	listed := tern(t, "token", "list", "--cluster", r.Dir).succeeds()
	contains(t, "the list", listed, "ops", "ingest", "later")

	r.must(filepath.WalkDir(r.Dir, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		if strings.Contains(string(data)+listed, strings.TrimPrefix(ingest, "tern_")) {
			t.Errorf("the secret is in %s, or in the list", path)
		}
		return nil
	}))
	as(admin, "token", "revoke", "ingest").succeeds()
	as(admin, "token", "revoke", "ingest").fails("no token")
	eventually(t, "the token is refused", func() bool { return as(ingest, "put", "later", "k", "f:q=v").exitCode() != 0 })
}

func TestATokensFileIsPrivateAndOutlivesARepeatedCommand(t *testing.T) {
	r, dir := newRig(t, local.Options{Secure: true, Servers: 1}), t.TempDir()
	shell := func(args string) *process {
		return start(t, dir, nil, "/bin/sh", "-c", `umask 022; exec "$0" --cluster "$1" `+args, binary(t), r.Dir)
	}
	shell("token create a --monitor --out a.token").succeeds()
	shell("token create a --monitor --out a.token").fails("already")
	shell("token create b --monitor --out absent/b.token").fails("absent")
	shell("token create b --monitor > b.token").succeeds()
	for _, name := range []string{"a.token", "b.token"} {
		info, err := os.Stat(filepath.Join(dir, name))
		r.must(err)
		equal(t, "the rights on "+name, info.Mode().Perm(), 0o600)
		tern(t, "status", "--masters", r.Seeds()[0], "--ca", r.CA, "--token-file", filepath.Join(dir, name)).succeeds()
	}
}

func TestATokenFollowsItsTablesNameAndNeedsNoMaster(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 2})
	table := r.connectAs(r.token("user", api.Grants{Read: []string{rigTable}, Write: []string{rigTable}})).Table(rigTable)
	use := func() {
		t.Helper()
		for _, key := range []string{"1", "3", "5", "7", "9"} {
			r.must(table.Apply(r.ctx, []byte(key), api.Put("f", nil, 1, nil)))
			_, err := table.Increment(r.ctx, []byte(key), "f", []byte("n"), 1)
			r.must(err)
		}
	}
	use()
	r.must(r.client.DropTable(r.ctx, rigTable))
	if err := table.Apply(r.ctx, []byte("1"), api.Put("f", nil, 1, nil)); !errors.Is(err, api.ErrNotFound) {
		t.Errorf("a write to a dropped table gave %v", err)
	}
	r.createTable()
	use()

	unused := r.token("unused", api.Grants{Monitor: true})
	for _, n := range r.WithRole(local.Server) {
		_, _ = r.visit(n, unused, "GET /metrics") // It has heard of the token now.
	}
	r.must(r.Signal("master-1", syscall.SIGSTOP))
	time.Sleep(2 * time.Second) // For every node's question about tokens to be stuck.
	use()
	if _, body := r.visit(r.node("server-1"), unused, "GET /metrics"); !strings.Contains(body, "tern_healthy") {
		t.Errorf("without a master, a scrape got %.200s", body)
	}
	if _, body := r.visit(r.node("server-1"), unused, "GET /v1/openapi.yaml"); !strings.Contains(body, "openapi:") { // An unknown token is refused this.
		t.Errorf("without a master, a new connection got %.200s", body)
	}
}

func TestGooglesClientWithTLSAndAToken(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 2})
	c := r.token("google", api.Grants{Admin: []string{"mine"}})
	options := []option.ClientOption{ // As in docs/operating/security.md.
		option.WithEndpoint(r.node("server-1").Bigtable),
		option.WithTokenSource(oauth2.StaticTokenSource(&oauth2.Token{AccessToken: c.Token})),
		option.WithGRPCDialOption(grpc.WithTransportCredentials(credentials.NewTLS(c.TLS))),
	}
	admin, err := bigtable.NewAdminClient(r.ctx, "p", "i", options...) //nolint:staticcheck // Deprecated, and what most programs use.
	r.must(err)
	defer func() { _ = admin.Close() }()
	client, err := bigtable.NewClientWithConfig(r.ctx, "p", "i", bigtable.ClientConfig{MetricsProvider: bigtable.NoopMetricsProvider{}}, options...)
	r.must(err)
	defer func() { _ = client.Close() }()

	table := &bigtable.TableConf{TableID: "mine", SplitKeys: []string{"m"}, ColumnFamilies: map[string]bigtable.Family{"f": {}}}
	r.must(admin.CreateTableFromConf(r.ctx, table)) //nolint:staticcheck // The same.
	put := bigtable.NewMutation()
	put.Set("f", "q", 1000, []byte("v"))
	failures, err := client.Open("mine").ApplyBulk(r.ctx, []string{"a", "z"}, []*bigtable.Mutation{put, put})
	r.must(errors.Join(append(failures, err)...))
	var rows string
	r.must(client.Open("mine").ReadRows(r.ctx, bigtable.InfiniteRange(""), func(row bigtable.Row) bool { rows += row.Key(); return true }))
	equal(t, "the rows", rows, "az")
	equal(t, "a write to another table", grpcstatus.Code(client.Open(rigTable).Apply(r.ctx, "a", put)), codes.PermissionDenied)
	r.must(r.client.RevokeToken(r.ctx, "google"))
	eventually(t, "the token is refused", func() bool {
		return grpcstatus.Code(client.Open("mine").Apply(r.ctx, "a", put)) == codes.Unauthenticated
	})
}

func TestGooglesPythonClientsWithTLSAndAToken(t *testing.T) {
	python := os.Getenv("PYTHON_WITH_BIGTABLE")
	if python == "" {
		t.Skip("run '.ci/run python', which installs the clients")
	}
	r := newRig(t, local.Options{Secure: true, Servers: 2})
	env := []string{"GRPC_DEFAULT_SSL_ROOTS_FILE_PATH=" + r.CA, "TERN_TOKEN=" + r.token("python", api.Grants{Admin: []string{"mine"}}).Token}
	contains(t, "the script", start(t, ".", env, python, "testdata/secure_client.py", r.node("server-1").Bigtable).succeeds(), "all as it should be")
}

func TestOnlyNodesReachEtcd(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	client, err := r.Credentials()
	r.must(err)
	outsider, err := certs.Issue(t.TempDir(), []string{"localhost"}, 1)
	r.must(err)
	pair, err := tls.LoadX509KeyPair(filepath.Join(outsider, certs.NodeFile), filepath.Join(outsider, certs.NodeFile))
	r.must(err)
	forged := client.TLS.Clone()
	forged.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &pair, nil }
	addrs := sockets(r.node("master-1"))
	for name, config := range map[string]*tls.Config{"a node": r.AsNode().TLS, "no TLS": nil, "a client": client.TLS, "a forger": forged} {
		for _, addr := range []string{addrs["--etcd-listen"], addrs["--peer-listen"]} {
			response, err := certs.Get(r.ctx, config, addr, "/version")
			equal(t, name+" gets a page of "+addr, err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK, name == "a node")
		}
		store, err := etcd.Dial([]string{addrs["--etcd-listen"]}, config)
		r.must(err)
		ctx, cancel := context.WithTimeout(r.ctx, map[bool]time.Duration{true: timeout, false: time.Second / 2}[name == "a node"])
		_, _, err = store.List(ctx, "/tern/")
		equal(t, name+" reads etcd", err == nil, name == "a node")
		cancel()
		store.Close()
	}
}

func TestCertificatesAreReplacedWithoutARestart(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Masters: 3, Servers: 1})
	shown := func(addr string) []byte {
		config := r.AsNode().TLS
		config.NextProtos = []string{"tern/1", "h2"}
		conn, err := new(tls.Dialer{NetDialer: new(net.Dialer), Config: config}).DialContext(r.ctx, "tcp", addr)
		r.must(err)
		defer func() { _ = conn.Close() }()
		return conn.(*tls.Conn).ConnectionState().PeerCertificates[0].Raw
	}
	tern(t, "certs", "--dir", filepath.Join(r.Dir, "certs"), "--days", "3", "localhost").succeeds()
	file := filepath.Join(r.Dir, "certs", "localhost", certs.NodeFile)
	renewed, err := tls.LoadX509KeyPair(file, file)
	r.must(err)
	for _, n := range r.Nodes {
		for flag, addr := range sockets(n) {
			equal(t, n.Name+" shows the new one at "+flag, bytes.Equal(shown(addr), renewed.Leaf.Raw), true)
		}
	}
	// A master with an empty folder has to speak to the others in every way that there is.
	r.kill("master-2")
	r.must(os.RemoveAll(r.node("master-2").Dir))
	r.must(r.Restart(r.ctx, "master-2"))

	r.must(os.WriteFile(file, []byte("half a file"), 0o600))
	equal(t, "a node keeps what it had if the file is bad", bytes.Equal(shown(r.node("server-1").Addr), renewed.Leaf.Raw), true)
	contains(t, "its log", r.logOf("server-1"), "using a new certificate", "going on with the one before")
}

// B161
func TestARenewalInTheWrongFolderIsToldOfUntilItIsMended(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	right, wrong := filepath.Join(r.Dir, "certs"), t.TempDir()
	status := func() string { return tern(t, "status", "--all", "--cluster", r.Dir).succeeds() }
	contains(t, "the output", tern(t, "certs", "--dir", wrong, "localhost").succeeds(), "new authority", wrong)
	for _, file := range []string{certs.NodeFile, certs.AuthorityFile} {
		r.must(os.Rename(filepath.Join(wrong, "localhost", file), filepath.Join(right, "localhost", file)))
		eventually(t, "every node tells of "+file, func() bool { return strings.Count(status(), file) == len(r.Nodes) })
		contains(t, "the status", status(), "NEEDS A PERSON", "store-1 goes on with its earlier certificate")
		renewed := tern(t, "certs", "--dir", right, "localhost,db1.test").succeeds()
		equal(t, "a renewal speaks of a new authority", strings.Contains(renewed, "new authority"), false)
		eventually(t, "no node complains", func() bool { return !strings.Contains(status(), "certificate") })
	}
	contains(t, "a renewal by one name", tern(t, "certs", "--dir", right, "localhost").succeeds(), "for localhost,db1.test,")
	contains(t, "one with --only", tern(t, "certs", "--dir", right, "localhost", "--only").succeeds(), "for localhost, for")
}

func TestAWaitingMasterTellsTheHolderOfATokenWhy(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	client := r.connectAs(r.token("user", api.Grants{Monitor: true}))
	r.kill(r.names(local.Server, local.Store, local.Master)...)
	hear := func(reason string) {
		t.Helper()
		starting, cancel := context.WithCancel(r.ctx)
		cancel() // The master will not become healthy, so nothing waits for that.
		_ = r.Restart(starting, "master-1")
		r.await("the master says why it waits", func() error {
			ctx, cancel := context.WithTimeout(r.ctx, time.Second)
			defer cancel()
			_, err := client.Status(ctx)
			said := fmt.Sprint(err)
			if strings.Contains(said, r.Dir) || strings.Contains(said, "store-1") {
				t.Fatalf("a caller that has not been checked hears names: %s", said)
			}
			return lacks(said, []string{reason})
		})
		r.kill("master-1")
	}
	hear("most failure domains must confirm")
	r.must(os.RemoveAll(r.node("master-1").Dir))
	hear("its folder is empty")
}

// A client sends each row to its tablet's server, so it must know where tablets begin.
func TestAWriteOnlyTokenSeesTheKeysAtWhichTabletsBegin(t *testing.T) {
	r := newRig(t, local.Options{Secure: true, Servers: 1})
	r.must(r.client.Split(r.ctx, rigTable, []byte("truck-7")))
	writer := r.connectAs(r.token("writer", api.Grants{Write: []string{rigTable}}))
	tablets, err := writer.Tablets(r.ctx, rigTable)
	r.must(err)
	equal(t, "where the last tablet begins", string(tablets[len(tablets)-1].Start), "truck-7")
	_, err = writer.Table(rigTable).Get(r.ctx, []byte("truck-7"))
	equal(t, "whether a read is denied", errors.Is(err, api.ErrDenied), true)
}
