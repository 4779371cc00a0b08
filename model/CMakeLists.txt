# Each model is explored exhaustively, and again with each planted bug, which it must find.

function(model_test name)
  add_test(NAME model_${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check ${ARGN}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(model_${name} PROPERTIES LABELS slow TIMEOUT ${TEST_TIMEOUT_S})
endfunction()

model_test(commit commit.pml)
foreach(bug no_fence epoch_only load_before_claim reuse_fence_after_conflict refuse_without_commit
            guess_on_timeout)
  model_test(commit_${bug} commit.pml --planted ${bug})
endforeach()

model_test(stamp stamp.pml)
foreach(bug owner_does_not_compare others_do_not_compare owner_does_not_stamp others_do_not_stamp)
  model_test(stamp_${bug} stamp.pml --planted ${bug})
endforeach()

model_test(suspicion suspicion.pml)
foreach(bug accuser_is_not_checked refutation_is_not_checked adopt_from_the_living
            adopt_without_fence)
  model_test(suspicion_${bug} suspicion.pml --planted ${bug})
endforeach()

model_test(leaving leaving.pml)
foreach(bug takes_copies_to_the_end ignores_claims counts_other_leavers does_not_record
            no_second_look lapsed_hosts_do_not_stay exits_before_it_joins)
  model_test(leaving_${bug} leaving.pml --planted ${bug})
endforeach()

model_test(splice splice.pml)
foreach(bug splice_needed_inputs splice_needed_checkpoint stub_keeps_the_id no_guard)
  model_test(splice_${bug} splice.pml --planted ${bug})
endforeach()

model_test(cold cold.pml)
foreach(bug whole_before_written one_generation condemn_without_guard no_seal no_second_look)
  model_test(cold_${bug} cold.pml --planted ${bug})
endforeach()

model_test(roll_call_of_three roll_call.pml -DMEMBERS=3 -DSILENT=0 -DCAMPAIGNS=3)
model_test(roll_call_of_five roll_call.pml)
model_test(roll_call_no_interruption roll_call.pml --planted no_interruption -DMEMBERS=3 -DSILENT=0
           -DCAMPAIGNS=3)
model_test(roll_call_logs_may_change roll_call.pml --planted logs_may_change)
set(catching_up -DMEMBERS=3 -DSILENT=0 -DCAMPAIGNS=3 -DCATCHES_UP=1)
model_test(roll_call_catching_up roll_call.pml ${catching_up})
model_test(roll_call_catching_up_of_five roll_call.pml -DCATCHES_UP=1)
model_test(roll_call_votes_before_catching_up roll_call.pml --planted votes_before_catching_up
           ${catching_up})
set(founders -DMEMBERS=3 -DSILENT=0 -DCAMPAIGNS=3 -DFOUNDERS=true)
model_test(roll_call_founders roll_call.pml ${founders})
foreach(bug founder_always_votes founder_does_not_interrupt)
  model_test(roll_call_${bug} roll_call.pml --planted ${bug} ${founders})
endforeach()
set(rejoining -DSILENT=0 -DFORGETFUL=2 -DREJOINS=2 -DCALLS=1 -DSTOPS=0)
model_test(roll_call_rejoining roll_call.pml ${rejoining})
foreach(bug any_voter_may_leave no_claim)
  model_test(roll_call_${bug} roll_call.pml --planted ${bug} ${rejoining})
endforeach()
# The model has more bugs, which need larger bounds: see journal/four-of-five.md.
foreach(bug two_of_three three_of_five silent_member_is_stopped no_raise raise_own_term_only)
  model_test(roll_call_${bug} roll_call.pml --planted ${bug} -DSTOPS=0)
endforeach()

# All the bounds at once would take too long, so each shape stretches some of them.
set(long_history -DFORKS=1 -DTICKS=3)
set(two_commands -DFORKS=1 -DTICKS=3 -DCOMMANDS=2)
set(deep_tree -DFORKS=2 -DTICKS=1)
set(group -DFORKS=1 -DGROUP=2 -DTICKS=1)
foreach(shape long_history two_commands deep_tree group)
  model_test(tree_${shape} tree.pml ${${shape}})
endforeach()
foreach(bug answer_before_journal answer_without_horizon recover_before_sync cut_without_reveal
            checkpoint_without_request_ids collect_pruned_ancestors fork_from_garbage no_request_id)
  model_test(tree_${bug} tree.pml --planted ${bug} ${long_history})
endforeach()
model_test(tree_no_guard tree.pml --planted no_guard ${deep_tree})
model_test(tree_member_by_member tree.pml --planted member_by_member ${group})
