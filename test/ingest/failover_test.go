package ingest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
)

// The messages keep coming. The first failover is planned, and the second follows a loss of the site. Both sites' bridges share a group.
func TestBridgesSkipNoMessageThroughFailingOverAndBack(t *testing.T) {
	t.Parallel()
	kafka, east, west := startKafka(t, kafkaOptions{partitions: 3}), newSmallRig(t), newRig(t, local.Options{Servers: 1})
	command, sent := kafka.command()+" --group g", 0
	sending, stop := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stop()
	sender.Go(func() {
		for ; sending.Err() == nil; time.Sleep(2 * time.Millisecond) {
			if err := kafka.publish(t.Context(), reading(fmt.Sprint("truck-", sent), nine, sent)); err != nil {
				t.Error(err)
			}
			sent++
		}
	})
	follow := func(source, replica *rig) *process {
		source.tern("stream enable readings").exits(0)
		follower := replica.tern("follow readings --source %s", source.cluster.Dir)
		follower.until("the copy is complete", func() bool { // The follower says so before it has stored that.
			_, err := replica.client.Table(table).Get(t.Context(), []byte("any"))
			return follower.says("copy is complete") && err == nil
		})
		return follower
	}

	b := east.bridge("%s", command)
	b.writesOn()
	follower := follow(east, west)
	eventually(t, "the failover", func() bool { // It is refused while a follower is starved.
		return west.tern("promote readings --source %s", east.cluster.Dir).Wait(timeout) == 0
	})
	follower.exits(0)
	b.exits(1, "read-only")

	b = west.bridge("%s", command)
	east.tern("table drop readings").exits(0)
	follow(west, east).Kill()
	b.writesOn()
	b.stop() // Kafka's own offsets are now ahead of the replica's rows.
	west.killCluster()
	east.tern("promote readings").exits(0, "It may lack")

	stop()
	sender.Wait()
	b = east.bridge("%s", command)
	b.until("the table has every message", func() bool {
		rows, err := east.client.Table(table).Count(t.Context(), tern.All())
		testkit.Check(t, err)
		return int(rows) == sent
	})
	b.stop()
}
