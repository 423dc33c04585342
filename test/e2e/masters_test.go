package e2e

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
)

func TestTrafficOutlivesTheLeader(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"dead": syscall.SIGKILL, "frozen": syscall.SIGSTOP} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, local.Options{Masters: 3, ServerArgs: []string{"--log-bytes=4MiB"}})
			r.store(1)
			leader, stop := r.status().Leader, r.load()
			r.signal(signal, leader)
			r.await("another master leads", func() error {
				ctx, cancel := context.WithTimeout(r.ctx, 3*time.Second)
				defer cancel()
				_, err := r.client.Status(ctx)
				return err
			})
			equal(t, "writes that failed", stop(), 0)
			r.must(r.readAll(r.ctx))
			r.kill("server-1")
			r.verify()
		})
	}
}

func TestServersSuspendWithoutAQuorum(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3})
	r.write(1000)
	r.kill("master-1", "master-2")
	r.await("writes are refused", func() error {
		ctx, cancel := context.WithTimeout(r.ctx, time.Second)
		defer cancel()
		if err := r.tryWrite(ctx, 10); !errors.Is(err, api.ErrRefused) {
			return errors.Join(errors.New("not refused"), err)
		}
		return nil
	})
	r.restart("master-1")
	r.write(1000)
	r.verify()
	r.awaitSound()
}

func TestAllLeasesExpireAtOnce(t *testing.T) {
	r := newRig(t, local.Options{})
	r.store(1)
	stop, nodes := r.load(), r.names(local.Server, local.Store)
	time.Sleep(200 * time.Millisecond)
	r.signal(syscall.SIGSTOP, nodes...)
	r.awaitNote("no table server is running")
	time.Sleep(2 * time.Second) // The stores' leases are as long as the servers'.
	r.signal(syscall.SIGCONT, nodes...)
	stop()
	r.write(1000)
	r.verify()
	r.awaitSound()
}

func TestMasterOfThreeReturnsFromDamage(t *testing.T) {
	r := newRig(t, local.Options{Masters: 3})
	masters := r.names(local.Master)
	for i, c := range []struct {
		harm     func([]byte) []byte
		together bool // The others are down too, so it is tempted to use what it has.
	}{{flipBits, false}, {cutShort, false}, {flipBits, true}, {cutShort, true}} {
		victim := masters[i%3]
		down := []string{victim}
		if c.together {
			down = append(down, slices.DeleteFunc(slices.Clone(masters), func(name string) bool { return name == victim })...)
		}
		r.write(100)
		r.kill(down...)
		r.harm(victim, "", c.harm)
		r.restart(down...)
	}
	r.kill("master-2", "server-1")
	r.verify()
	r.awaitSound()
}

func TestLoneMasterRefusesADamagedFolder(t *testing.T) {
	r := newRig(t, local.Options{})
	r.write(100)
	r.kill("master-1")
	for _, suffix := range []string{"", "db", ".wal"} {
		for _, harm := range []func([]byte) []byte{flipBits, cutShort} {
			restore := r.copyFolder("master-1")
			r.harm("master-1", suffix, harm)
			start(t, t.TempDir(), nil, r.node("master-1").Argv...).fails("is damaged", "refuses to serve")
			restore()
		}
	}
	r.restart("master-1")
	r.verify()
}
