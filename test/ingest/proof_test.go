package ingest

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/terntables/tern/internal/base/testkit"
)

// whileStopped stops Kafka in order, and starts it again.
func (k *kafkaBroker) whileStopped(do func()) {
	k.signal(syscall.SIGTERM)
	k.Wait(timeout)
	do()
	k.restart()
	k.client = k.newClient() // A producer's numbers must not outlast the log.
}

// B1101. The bridge is frozen, so that the log has passed its offset again when it next fetches.
func TestBugAKafkaThatIsPutBackHasNoMessageSkipped(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	command, saved := kafka.command()+" --group g", kafka.data+"-saved"
	b := r.bridge("%s", command)
	r.send(kafka.publish, "before", 10, "before")
	b.until("all is committed", func() bool { return kafka.committed("g") == 10 })
	kafka.whileStopped(func() { start(t, "", "", nil, "cp", "-a", kafka.data, saved).exits(0) })
	r.send(kafka.publish, "lost", 10, "lost")
	b.until("all is committed", func() bool { return kafka.committed("g") == 20 })
	b.signal(syscall.SIGSTOP)
	kafka.whileStopped(func() {
		testkit.Check(t, os.RemoveAll(kafka.data))
		testkit.Check(t, os.Rename(saved, kafka.data))
	})
	r.send(kafka.publish, "new", 15, "new")
	b.signal(syscall.SIGCONT)
	b.exits(1, "put back from a copy", "--reset-offsets")
	r.tern("%s --trust-offsets --timeout 2m", command).exits(1, "put back from a copy")
	testkit.Equal(t, "the new rows", r.having("new"), 0)
	kafka.setOffset("g", 10, "")
	r.writesJust(15, command)
}

// B1142. Kafka's tool cannot move a group that has committed -1.
func TestBugAnEmptyPartitionGetsARealOffset(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	b := r.bridge("%s --group g", kafka.command())
	b.until("the partition's start is committed", func() bool {
		offsets, _ := kadm.NewClient(kafka.client).FetchOffsets(t.Context(), "g")
		offset, found := offsets.Lookup("fleet", 0)
		return found && offset.Err == nil && offset.At == 0
	})
}

// carryFrames passes on Kafka's requests or answers, without their sizes.
func carryFrames(from, to net.Conn, change func([]byte) []byte) {
	defer func() { _ = to.Close() }()
	for size := uint32(0); binary.Read(from, binary.BigEndian, &size) == nil; {
		frame := make([]byte, size)
		if _, err := io.ReadFull(from, frame); err != nil {
			return
		}
		frame = change(frame)
		_, _ = to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(frame))), frame...))
	}
}

// hideCall carries a connection to a broker, and takes a call out of the list that the broker gives.
func hideCall(near net.Conn, addr string, hidden kmsg.Key) {
	far, err := net.Dial("tcp", addr)
	if err != nil {
		_ = near.Close()
		return
	}
	var versions sync.Map // Of the requests for the list, by their IDs.
	go carryFrames(near, far, func(request []byte) []byte {
		if kmsg.Key(binary.BigEndian.Uint16(request)) == kmsg.ApiVersions {
			versions.Store(string(request[4:8]), int16(binary.BigEndian.Uint16(request[2:])))
		}
		return request
	})
	carryFrames(far, near, func(answer []byte) []byte {
		version, isList := versions.LoadAndDelete(string(answer[:4]))
		if !isList {
			return answer
		}
		list := kmsg.ApiVersionsResponse{Version: version.(int16)}
		if list.ReadFrom(answer[4:]) != nil || list.ErrorCode != 0 {
			return answer
		}
		list.ApiKeys = slices.DeleteFunc(list.ApiKeys, func(k kmsg.ApiVersionsResponseApiKey) bool { return k.ApiKey == hidden.Int16() })
		return list.AppendTo(answer[:4:4])
	})
}

// B1134.
func TestBugABridgeResumesAtABrokerWithoutTheCallForEpochs(t *testing.T) {
	t.Parallel()
	front, back := testkit.Addr(t), testkit.Addr(t)
	listener, err := net.Listen("tcp", front)
	testkit.Check(t, err)
	defer func() { _ = listener.Close() }()
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go hideCall(near, back, kmsg.OffsetForLeaderEpoch)
		}
	}()
	kafka, r := startKafka(t, kafkaOptions{addr: back, advertised: front}), newSmallRig(t)
	for _, value := range []string{"first", "second"} {
		r.send(kafka.publish, value, 10, value)
		r.writesJust(10, kafka.command())
	}
}

// B1191.
func TestBugAGroupThatWasMovedBeforeARestoreSkipsNothing(t *testing.T) {
	t.Parallel()
	kafka, r := startKafka(t, kafkaOptions{}), newSmallRig(t)
	command := kafka.command() + " --group g"
	r.send(kafka.publish, "a", 10, "a")
	r.writesJust(10, command)
	r.tern("backup create readings saved").exits(0)
	r.send(kafka.publish, "b", 10, "b")
	r.writesJust(10, command)
	kafka.setOffset("g", 15, "")
	r.tern("backup restore saved beside").exits(0)
	command = strings.Replace(command, " readings ", " beside ", 1)
	r.tern("%s --timeout 2m", command).exits(1, "a copy that ends at 10")
	kafka.setOffset("g", 10, "")
	r.writesJust(10, command)
}
