package e2e

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	goclient "github.com/terntables/tern"
	"github.com/terntables/tern/internal/meta/etcd"
	"github.com/terntables/tern/internal/meta/etcd/embedded"
	"github.com/terntables/tern/internal/meta/kv"
)

// backdate changes the records of a stopped master to say that cluster version 2 last ran some time ago, and before a reboot.
func backdate(t *testing.T, argv []string, ago time.Duration) {
	flag := func(name string) string { return argv[slices.Index(argv, name)+1] }
	clients, peer := flag("--etcd-listen"), flag("--peer-listen")
	member, err := embedded.StartMember(t.Context(), embedded.MemberConfig{
		Name: flag("--name"), Dir: filepath.Join(flag("--dir"), "etcd"),
		ListenClient: clients, AdvertiseClient: clients, ListenPeer: peer, Peers: map[string]string{flag("--name"): peer},
	})
	must(t, err)
	store, err := etcd.Dial([]string{clients}, nil)
	must(t, err)
	then := time.Now().Add(-ago).UnixMicro()
	record := fmt.Appendf(nil, `{"Proven":%d,"At":{"Boot":"yesterday's"}}`, then)
	_, err = store.Txn(t.Context(), nil, kv.Op{Key: "/tern/time", Value: record}, kv.Op{Key: "/tern/horizon/steps"}, kv.Op{Key: "/tern/horizon", Value: fmt.Append(nil, then)})
	must(t, err)
	store.Close()
	member.Close()
}

func (c *cluster) restartAfterANightOff() *cluster {
	t, master := c.t, c.node("master-1")
	c.up.stops(syscall.SIGTERM)
	backdate(t, master.Argv, 12*time.Hour)
	next := up(t, c.dir)
	eventually(t, "tern up has said all", func() bool { return strings.Contains(next.up.Stdout.String(), "Ctrl-C") })
	return next
}

func TestUpAfterANightOffNeedsNoPersonAndTellsOfTheLag(t *testing.T) {
	t.Parallel()
	c := up(t, t.TempDir(), "--servers", "1")
	c.run("table create kept f")

	c = c.restartAfterANightOff()
	equal(t, "tern up speaks of the time", strings.Contains(c.up.Stdout.String(), "confirm-time"), false)
	c.run("table create aging f:age=1h")

	c = c.restartAfterANightOff()
	equal(t, "tern up asks for a person", strings.Contains(c.up.Stdout.String(), "NEEDS"), false)
	contains(t, "tern up", c.up.Stdout.String(), "expire up to 12h")
	contains(t, "the status", c.servedStatus(), "Nothing needs a person", "expire up to 12h")
	c.run("put aging new f:v=today")
	client, err := goclient.Connect(t.Context(), c.node("master-1").Addr)
	must(t, err)
	defer client.Close()
	must(t, client.Table("aging").Apply(t.Context(), []byte("old"), goclient.Put("f", nil, goclient.At(time.Now().Add(-12*time.Hour)), []byte("yesterday"))))
	c.run("check --wait 100s")

	command := regexp.MustCompile(`confirm-time --expire \S+`).FindString(c.up.Stdout.String())
	contains(t, "the list", c.run("%s", command), "Would delete the cells of table aging, family f", "Nothing has been changed")
	contains(t, "the rows", c.run("scan aging"), "today", "yesterday")
	contains(t, "the list", c.run("%s --yes", command), "Deleted the cells of table aging, family f")
	eventually(t, "the overdue cell has gone", func() bool { return !strings.Contains(c.run("scan aging"), "yesterday") })
	contains(t, "the row", c.run("get aging new"), "today")
}
