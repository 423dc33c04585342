package e2e

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/registry"
)

// restartAfterANightOff stops a cluster, changes its records to say that it last ran
// twelve hours ago and before a reboot, and starts it again.
func (c *cluster) restartAfterANightOff() *cluster {
	t, master := c.t, c.node("master-1")
	c.up.stops(syscall.SIGTERM)
	flag := func(name string) string { return master.Argv[slices.Index(master.Argv, name)+1] }
	clients, peer := flag("--etcd-listen"), flag("--peer-listen")
	member, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
		Name: master.Name, Dir: filepath.Join(master.Dir, "etcd"),
		ListenClient: clients, AdvertiseClient: clients, ListenPeer: peer, Peers: map[string]string{master.Name: peer},
	})
	must(t, err)
	store, err := etcd.Dial([]string{clients}, nil)
	must(t, err)
	then := time.Now().Add(-12 * time.Hour).UnixMicro()
	record, err := json.Marshal(registry.Time{Proven: then, At: clock.Uptime{Boot: "yesterday's"}})
	must(t, err)
	_, err = store.Txn(t.Context(), nil, kv.Op{Key: "/tern/time", Value: record}, kv.Op{Key: "/tern/horizon", Value: fmt.Append(nil, then)})
	must(t, err)
	store.Close()
	member.Close()

	next := up(t, c.dir)
	eventually(t, "tern up has said all", func() bool { return strings.Contains(next.up.stdout.String(), "Ctrl-C") })
	return next
}

func TestUpAfterANightOffAsksForTheTimeOnlyIfSomethingExpires(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.run("table create kept f")

	c = c.restartAfterANightOff()
	equal(t, "tern up asks for a person", strings.Contains(c.up.stdout.String(), "NEEDS"), false)
	contains(t, "the status", c.run("status"), "Nothing needs a person", "can wait")
	c.run("check --wait 100s")
	c.run("table create aging f:age=1h")

	c = c.restartAfterANightOff()
	contains(t, "tern up", c.up.stdout.String(), "NEEDS A PERSON", "was off for 12h")
	c.run("put aging row f:v=today")
	c.run("%s", regexp.MustCompile(`confirm-time \S+`).FindString(c.up.stdout.String()))
	c.run("check --wait 100s")
	contains(t, "the row", c.run("get aging row"), "today")
}
