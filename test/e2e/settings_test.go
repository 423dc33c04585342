package e2e

import (
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

func TestFlagsComeFromTheEnvironment(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	with := func(env []string, args ...string) *process {
		return start(t, t.TempDir(), env, append([]string{binary(t)}, args...)...)
	}
	http, etcd := testkit.Addr(t), flagOf(local.Node{Argv: c.node("server-1").Argv}, "--etcd")
	env := []string{
		"TERN_ETCD=" + etcd, "TERN_LISTEN=" + testkit.Addr(t), "TERN_BIGTABLE=" + testkit.Addr(t), "TERN_HTTP=nowhere",
		"TERN_NAME=general", "TERN_SERVER_NAME=particular", "TERN_STORE_NAME=another", "TERN_MASTERS=" + c.node("master-1").Addr,
		"TERN_CACHE_BYTES=77MiB", "TERN_LIMIT=1",
	}
	server := with(env, "server", "--http", http).becomesHealthy(http)
	eventually(t, "it has joined", func() bool { return strings.Contains(with(env, "status", "--all").succeeds(), "particular") })
	newLedger(c)
	contains(t, "a scan", with(env, "scan", "ledger").succeeds(), "a000", "c002")
	server.stops(syscall.SIGTERM)
	contains(t, "its log", server.Stderr.String(), "cache_mib=77")
	with([]string{"TERN_LEASE=soon"}, "server").fails("$TERN_LEASE", "soon")

	contains(t, "completion of tables", with(env, "__complete", "scan", "").succeeds(), "ledger")
	contains(t, "completion of nodes", with(env, "__complete", "drain", "").succeeds(), "server-2", "store-3")
}

func TestTheLimitOnCompactionCanBeLifted(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	contains(t, "the settings", c.run("settings --compaction-rate 5MiB"), "5.0 MiB a second")
	c.run("settings --compaction-rate 0")
	contains(t, "the settings", c.run("settings"), "no limit")
}

// subcommand is a line in a list of commands.
var subcommand = regexp.MustCompile(`(?m)^  ([a-z][-a-z]*) +[A-Z]`)

func TestEveryCommandHasExamples(t *testing.T) {
	t.Parallel()
	var visit func(path ...string) int
	visit = func(path ...string) (seen int) {
		help := tern(t, append(path, "--help")...).succeeds()
		contains(t, fmt.Sprint("the help of ", path), help, "Examples:\n  ")
		_, rest, _ := strings.Cut(help, "Examples:")
		for _, match := range subcommand.FindAllStringSubmatch(rest, -1) {
			if name := match[1]; name != "help" && name != "completion" && name != "tern" {
				seen += 1 + visit(append(path[:len(path):len(path)], name)...)
			}
		}
		return seen
	}
	if seen := visit(); seen < 30 {
		t.Errorf("only %d commands were found", seen)
	}
}

func TestLaterVersionsAreRefusedByName(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir())
	for _, n := range c.nodes {
		conn, err := net.Dial("tcp", n.Addr)
		must(t, err)
		_, err = conn.Write([]byte{3, 1, 0, 0, 0, 0, 0, 0, 0, 0})
		must(t, err)
		answer, _ := io.ReadAll(conn)
		contains(t, n.Name, string(answer), "version 8 of Tern's protocol")
		must(t, conn.Close())
	}

	c.kill("store-1")
	identities, _ := filepath.Glob(filepath.Join(c.node("store-1").Dir, "data", "identity.1.*"))
	must(t, os.Rename(identities[0], strings.Replace(identities[0], "identity.1.", "identity.2.", 1)))
	c.rerun("store-1").fails("identity.2.", "knows only format 1")

	c.kill("master-1")
	const label = `{"Format":5,"Owner":"master master-1"}`
	must(t, os.WriteFile(filepath.Join(c.node("master-1").Dir, "LABEL"), fmt.Appendf(nil, "%s\n%08x\n", label, crc32.ChecksumIEEE([]byte(label))), 0o600))
	c.rerun("master-1").fails("format 5", "knows only those up to 4")
}
