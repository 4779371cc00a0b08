package main

// Each database names the member that vouches for it: its origin.
//
// etcd sends the leader's whole file to a member that has fallen far behind, so the copy names the
// leader. That fact arrives with the copy, and outlasts any restart. Two members of one origin share
// any damage, so the supervisor counts them as one witness (../copy_audit.h).
//
//	GET  /coppice/origin           gives "ORIGIN MEMBER TICKET", in decimal.
//	POST /coppice/origin?ticket=N  makes this member the origin, unless another copy has arrived
//	                               since it gave that ticket, and then gives the same.

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const originPath = "/coppice/origin"

// It is in the bucket of facts about the file, which no client sees and no entry of the log changes.
var originKey = []byte("coppice_origin")

type originPage struct {
	mutex  sync.Mutex // Held from the start until there is a server.
	server *etcdserver.EtcdServer
	latest backend.Backend // etcd opens another for each copy.
	ticket uint64          // Stands for that one.
}

func newOriginPage() *originPage {
	page := &originPage{}
	page.mutex.Lock()
	return page
}

// A database that names nobody was made here. It is named before this member can lead, and send it.
func (p *originPage) attach(server *etcdserver.EtcdServer) {
	defer p.mutex.Unlock()
	p.server = server
	if database := server.Backend(); readOrigin(database) == 0 {
		writeOrigin(database, uint64(server.MemberID()))
	}
}

func (p *originPage) ServeHTTP(reply http.ResponseWriter, request *http.Request) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if database := p.server.Backend(); database != p.latest {
		p.latest, p.ticket = database, rand.Uint64()
	}
	member := uint64(p.server.MemberID())
	if request.Method == http.MethodPost && request.URL.Query().Get("ticket") == strconv.FormatUint(p.ticket, 10) {
		writeOrigin(p.latest, member)
	}
	fmt.Fprintln(reply, readOrigin(p.latest), member, p.ticket)
}

func readOrigin(database backend.Backend) uint64 {
	tx := database.BatchTx()
	tx.LockOutsideApply()
	defer tx.Unlock()
	_, values := tx.UnsafeRange(schema.Meta, originKey, nil, 0)
	if len(values) != 1 || len(values[0]) != 8 {
		return 0
	}
	return binary.BigEndian.Uint64(values[0])
}

func writeOrigin(database backend.Backend, member uint64) {
	func() {
		tx := database.BatchTx()
		tx.LockOutsideApply()
		defer tx.Unlock()
		tx.UnsafePut(schema.Meta, originKey, binary.BigEndian.AppendUint64(nil, member))
	}()
	database.ForceCommit()
}
